import { Table } from "@mantine/core";
import { useState, type ReactNode, type SyntheticEvent } from "react";

import { NO_VALUE } from "../format";
import { EmptyMessage } from "./Section";

export interface Column<T> {
  title: string;
  renderCell: (item: T) => ReactNode;
  isNumeric?: boolean;
}

interface DataTableProps<T> {
  columns: Column<T>[];
  items: T[];
  /** Required if polls reorder rows with links. The rows then stay in place while the table has the pointer or the focus. */
  getKey?: (item: T) => string;
  emptyMessage?: string;
  /** In pixels. A longer table scrolls. */
  maxHeight?: number;
}

export function DataTable<T>({ columns, items, getKey, emptyMessage, maxHeight }: DataTableProps<T>): ReactNode {
  const [pinnedRows, setPinnedRows] = useState(new Map<string, T>());
  const currentRows = new Map(items.map((item, index) => [getKey?.(item) ?? String(index), item]));
  const rows = new Map([...pinnedRows, ...currentRows]);
  if (rows.size === 0) return <EmptyMessage>{emptyMessage}</EmptyMessage>;
  const pinRows = (): void => setPinnedRows(rows);
  const unpinRowsUnless = (selector: string) => (event: SyntheticEvent) => {
    if (!event.currentTarget.matches(selector)) setPinnedRows(new Map());
  };
  const handlers = getKey && {
    onPointerOver: pinRows,
    onFocus: pinRows,
    onPointerLeave: unpinRowsUnless(":focus-within"),
    onBlur: unpinRowsUnless(":hover"),
  };
  return (
    <div style={{ overflow: "auto", maxHeight }} {...handlers}>
      <Table className="data-table" highlightOnHover stickyHeader tabularNums>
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
          {[...rows].map(([key, item]) => (
            <Table.Tr key={key}>
              {columns.map(({ title, renderCell, isNumeric }, index) => (
                <Table.Td key={title} data-title={title} data-numeric={isNumeric}>
                  {index === 0 || currentRows.has(key) ? renderCell(item) : NO_VALUE}
                </Table.Td>
              ))}
            </Table.Tr>
          ))}
        </Table.Tbody>
      </Table>
    </div>
  );
}
