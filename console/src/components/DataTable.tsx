import { Table } from "@mantine/core";
import type { ReactNode } from "react";

import { EmptyMessage } from "./Section";

export interface Column<T> {
  title: string;
  renderCell: (item: T) => ReactNode;
  isNumeric?: boolean;
}

interface DataTableProps<T> {
  columns: Column<T>[];
  items: T[];
  emptyMessage?: string;
  /** In pixels. A longer table scrolls. */
  maxHeight?: number;
}

export function DataTable<T>({ columns, items, emptyMessage, maxHeight }: DataTableProps<T>): ReactNode {
  if (items.length === 0) return <EmptyMessage>{emptyMessage}</EmptyMessage>;
  return (
    <div style={{ overflow: "auto", maxHeight }}>
      <Table highlightOnHover stickyHeader tabularNums>
        <Table.Thead>
          <Table.Tr>
            {columns.map(({ title, isNumeric }) => (
              <Table.Th key={title} ta={isNumeric ? "right" : "left"} c="dimmed" fz="xs">
                {title}
              </Table.Th>
            ))}
          </Table.Tr>
        </Table.Thead>
        <Table.Tbody>
          {items.map((item, index) => (
            <Table.Tr key={index}>
              {columns.map(({ title, renderCell, isNumeric }) => (
                <Table.Td key={title} ta={isNumeric ? "right" : "left"}>
                  {renderCell(item)}
                </Table.Td>
              ))}
            </Table.Tr>
          ))}
        </Table.Tbody>
      </Table>
    </div>
  );
}
