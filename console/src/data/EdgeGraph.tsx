// One id in the centre, with the sources of its edges on the left and their targets on the right.

import type { ReactNode } from "react";

import type { Row } from "../api/types";
import { revealCharacters } from "../components/Identifier";
import { createTenantLink } from "../route";
import type { Neighbor, Neighborhood } from "./neighborhood";

const [WIDTH, NODE_WIDTH, NODE_HEIGHT, ROW_HEIGHT] = [1120, 230, 44, 54];
const CENTER_X = (WIDTH - NODE_WIDTH) / 2;
/** The straight part of an edge, which carries its label. */
const LABEL_WIDTH = 100;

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
  const height = ROW_HEIGHT * Math.max(incoming.length, outgoing.length, 2);
  const centerY = height / 2;
  const renderSide = (neighbors: Neighbor[], isOutgoing: boolean): ReactNode =>
    neighbors.map(({ id, edge, row }, index) => {
      const y = centerY + ROW_HEIGHT * (index - (neighbors.length - 1) / 2);
      const labelX = isOutgoing ? WIDTH - NODE_WIDTH - LABEL_WIDTH : NODE_WIDTH;
      const path = isOutgoing
        ? `M${createCurve(CENTER_X + NODE_WIDTH, centerY, labelX, y)} h${LABEL_WIDTH}`
        : `M${labelX},${y} L${createCurve(labelX + LABEL_WIDTH, y, CENTER_X, centerY)}`;
      return (
        <g key={index}>
          <path className="graph-edge" d={path} markerEnd="url(#arrow)" />
          <text className="graph-caption" x={labelX + LABEL_WIDTH / 2} y={y - 6} textAnchor="middle">
            {abbreviateText(revealCharacters(edge.label), 15)}
          </text>
          <a href={createTenantLink(tenant, "graph", { id })} aria-label={id}>
            <GraphNode
              id={id}
              caption={getCaption(row)}
              x={isOutgoing ? WIDTH - NODE_WIDTH : 0}
              y={y}
              variant={row ? "row" : "missing"}
            />
          </a>
        </g>
      );
    });
  return (
    <svg className="graph" viewBox={`-2 0 ${WIDTH + 4} ${height}`} style={{ maxWidth: WIDTH }}>
      <marker id="arrow" viewBox="0 0 8 8" refX="8" refY="4" markerWidth="6" markerHeight="6" orient="auto">
        <path d="M0,0 L8,4 L0,8 z" />
      </marker>
      {renderSide(incoming, false)}
      {renderSide(outgoing, true)}
      <GraphNode
        id={id}
        caption={`${incoming.length} in, ${outgoing.length} out${hasMoreEdges ? ", and more" : ""}`}
        x={CENTER_X}
        y={centerY}
        variant="center"
      />
    </svg>
  );
}

function createCurve(startX: number, startY: number, endX: number, endY: number): string {
  const middleX = (startX + endX) / 2;
  return `${startX},${startY} C${middleX},${startY} ${middleX},${endY} ${endX},${endY}`;
}

interface GraphNodeProps {
  id: string;
  caption: string;
  x: number;
  y: number;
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
