// One id in the centre, with the sources of its edges on the left and their targets on the right.
// Where that does not fit, the sources are above it and the targets below.

import { useElementSize } from "@mantine/hooks";
import type { ReactNode } from "react";

import type { Row } from "../api/types";
import { revealCharacters } from "../components/Identifier";
import { createTenantLink } from "../route";
import type { Neighbor, Neighborhood } from "./neighborhood";

const [MIN_WIDE_WIDTH, MAX_WIDTH, NODE_WIDTH, NODE_HEIGHT, ROW_HEIGHT] = [960, 1120, 230, 44, 54];
/** The straight part of an edge, which carries its label. */
const LABEL_WIDTH = 100;
/** In the narrow layout, each neighbour is indented, and has the label of its edge above it. */
const [INDENT, NARROW_ROW_HEIGHT] = [44, 70];

interface Point {
  x: number;
  y: number;
}

interface Layout {
  width: number;
  height: number;
  center: Point;
  locateNeighbor: (index: number, isOutgoing: boolean) => { node: Point; label: Point; path: string };
}

function createWideLayout({ incoming, outgoing }: Neighborhood, width: number): Layout {
  const height = ROW_HEIGHT * Math.max(incoming.length, outgoing.length, 2);
  const center = { x: (width - NODE_WIDTH) / 2, y: height / 2 };
  const locateNeighbor: Layout["locateNeighbor"] = (index, isOutgoing) => {
    const y = center.y + ROW_HEIGHT * (index - ((isOutgoing ? outgoing : incoming).length - 1) / 2);
    const labelX = isOutgoing ? width - NODE_WIDTH - LABEL_WIDTH : NODE_WIDTH;
    const path = isOutgoing
      ? `M${createCurve(center.x + NODE_WIDTH, center.y, labelX, y)} h${LABEL_WIDTH}`
      : `M${labelX},${y} L${createCurve(labelX + LABEL_WIDTH, y, center.x, center.y)}`;
    return { node: { x: isOutgoing ? width - NODE_WIDTH : 0, y }, label: { x: labelX + 6, y: y - 6 }, path };
  };
  return { width, height, center, locateNeighbor };
}

function createNarrowLayout({ incoming, outgoing }: Neighborhood): Layout {
  const getY = (rowIndex: number): number => NARROW_ROW_HEIGHT * (rowIndex + 1) - NODE_HEIGHT / 2;
  const center = { x: 0, y: getY(incoming.length) };
  const locateNeighbor: Layout["locateNeighbor"] = (index, isOutgoing) => {
    const y = getY(isOutgoing ? incoming.length + 1 + index : index);
    const path = isOutgoing
      ? `M${INDENT / 2},${center.y} V${y} H${INDENT}`
      : `M${INDENT},${y} H${INDENT / 2} V${center.y - NODE_HEIGHT / 2}`;
    return { node: { x: INDENT, y }, label: { x: INDENT + 6, y: y - NODE_HEIGHT / 2 - 5 }, path };
  };
  const height = NARROW_ROW_HEIGHT * (incoming.length + 1 + outgoing.length);
  return { width: INDENT + NODE_WIDTH, height, center, locateNeighbor };
}

function abbreviateText(text: string, maxLength: number): string {
  const codePoints = Array.from(text.slice(0, 2 * maxLength + 1));
  return codePoints.length > maxLength ? `${codePoints.slice(0, maxLength - 1).join("")}…` : text;
}

/** The shortest text field is the one most like a title. */
function getCaption(row?: Row): string {
  if (!row) return "not a row";
  const texts = Object.values(row.fields).filter((value) => typeof value === "string");
  return texts.sort((left, right) => left.length - right.length)[0] ?? `version ${row.version}`;
}

export function EdgeGraph({ tenant, neighborhood }: { tenant: string; neighborhood: Neighborhood }): ReactNode {
  const { id, incoming, outgoing, hasMoreEdges } = neighborhood;
  const { ref, width: availableWidth } = useElementSize<HTMLDivElement>();
  const { width, height, center, locateNeighbor } =
    availableWidth < MIN_WIDE_WIDTH
      ? createNarrowLayout(neighborhood)
      : createWideLayout(neighborhood, Math.min(availableWidth, MAX_WIDTH));
  const renderSide = (neighbors: Neighbor[], isOutgoing: boolean): ReactNode =>
    neighbors.map(({ id, edge, row }, index) => {
      const { node, label, path } = locateNeighbor(index, isOutgoing);
      return (
        <g key={index}>
          <path className="graph-edge" d={path} markerEnd="url(#arrow)" />
          <text className="graph-caption" {...label}>
            {abbreviateText(revealCharacters(edge.label), 15)}
          </text>
          <a href={createTenantLink(tenant, "graph", { id })} aria-label={id}>
            <GraphNode id={id} caption={getCaption(row)} {...node} variant={row ? "row" : "missing"} />
          </a>
        </g>
      );
    });
  return (
    <div ref={ref}>
      <svg className="graph" width={width} height={height}>
        <marker id="arrow" viewBox="0 0 8 8" refX="8" refY="4" markerWidth="6" markerHeight="6" orient="auto">
          <path d="M0,0 L8,4 L0,8 z" />
        </marker>
        {renderSide(incoming, false)}
        {renderSide(outgoing, true)}
        <GraphNode
          id={id}
          caption={`${incoming.length} in, ${outgoing.length} out${hasMoreEdges ? ", and more" : ""}`}
          {...center}
          variant="center"
        />
      </svg>
    </div>
  );
}

function createCurve(startX: number, startY: number, endX: number, endY: number): string {
  const middleX = (startX + endX) / 2;
  return `${startX},${startY} C${middleX},${startY} ${middleX},${endY} ${endX},${endY}`;
}

interface GraphNodeProps extends Point {
  id: string;
  caption: string;
  variant: "center" | "row" | "missing";
}

function GraphNode({ id, caption, x, y, variant }: GraphNodeProps): ReactNode {
  return (
    <g className="graph-node" data-variant={variant} transform={`translate(${x} ${y - NODE_HEIGHT / 2})`}>
      <title>{revealCharacters(id)}</title>
      <rect width={NODE_WIDTH} height={NODE_HEIGHT} rx={8} />
      <text className="graph-id" x={12} y={19}>
        {abbreviateText(revealCharacters(id), 26)}
      </text>
      <text className="graph-caption" x={12} y={35}>
        {abbreviateText(caption, 34)}
      </text>
    </g>
  );
}
