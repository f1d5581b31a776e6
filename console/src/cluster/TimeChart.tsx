import { useElementSize } from "@mantine/hooks";
import { useEffect, useEffectEvent, useRef, type ReactNode } from "react";
import uPlot from "uplot";

import { NO_VALUE } from "../format";
import type { Sample } from "./polling";

const HEIGHT = 140;
const MIN_TIME_RANGE_MS = 30_000;
const AXIS_STYLE = { stroke: "#868e96", font: "11px system-ui", ticks: { show: false } };

export interface ChartDefinition {
  formatValue: (value: number) => string;
  series: { label: string; color: string; getValue: (sample: Sample) => number | null | undefined }[];
}

interface TimeChartProps {
  definition: ChartDefinition;
  samples: Sample[];
  /** Each gets a vertical line. */
  markerTimesMs: number[];
}

export function TimeChart({ definition, samples, markerTimesMs }: TimeChartProps): ReactNode {
  const { ref: containerRef, width } = useElementSize<HTMLDivElement>();
  const targetRef = useRef<HTMLDivElement>(null);
  const chartRef = useRef<uPlot>(null);
  const handleDraw = useEffectEvent((chart: uPlot) => drawMarkers(chart, markerTimesMs));
  useEffect(() => {
    const options = { ...createOptions(definition), hooks: { draw: [(chart: uPlot) => handleDraw(chart)] } };
    const chart = new uPlot(options, undefined, targetRef.current ?? undefined);
    chartRef.current = chart;
    return () => chart.destroy();
  }, [definition]);
  useEffect(() => {
    const columns = definition.series.map(({ getValue }) => samples.map((sample) => getValue(sample) ?? null));
    chartRef.current?.setSize({ width, height: HEIGHT });
    chartRef.current?.setData([samples.map(({ timeMs }) => timeMs), ...columns]);
  }, [definition, samples, width]);
  return (
    <div ref={containerRef}>
      <div ref={targetRef} />
    </div>
  );
}

function createOptions({ series, formatValue }: ChartDefinition): uPlot.Options {
  // The legend shows the sample under the cursor, or else the latest.
  const formatLegend: uPlot.Series.Value = (chart, _value, seriesIndex, sampleIndex) => {
    const value = chart.data[seriesIndex]?.at(sampleIndex ?? -1);
    return typeof value === "number" ? formatValue(value) : NO_VALUE;
  };
  return {
    width: 0,
    height: HEIGHT,
    ms: 1,
    padding: [8, 8, 0, 0],
    cursor: { y: false, drag: { x: false }, sync: { key: "traffic", setSeries: false } },
    scales: {
      x: { range: (_chart, min, max) => [Math.min(min, max - MIN_TIME_RANGE_MS), max] },
      y: { range: (_chart, _min, max) => [0, 1.1 * Math.max(max, 1)] },
    },
    axes: [
      { ...AXIS_STYLE, size: 24, space: 70, grid: { show: false }, values: "{HH}:{mm}:{ss}" },
      {
        ...AXIS_STYLE,
        size: 50,
        grid: { stroke: "#868e9626", width: 1 },
        values: (_chart, ticks) => ticks.map(formatValue),
      },
    ],
    series: [
      {},
      ...series.map(({ label, color }) => ({
        label,
        stroke: color,
        fill: `${color}14`,
        width: 2,
        points: { size: 2 },
        value: formatLegend,
      })),
    ],
  };
}

function drawMarkers(chart: uPlot, timesMs: number[]): void {
  const { ctx: context, bbox: bounds } = chart;
  context.save();
  context.fillStyle = "#fa5252";
  for (const x of timesMs.map((timeMs) => chart.valToPos(timeMs, "x", true))) {
    if (x >= bounds.left) context.fillRect(x, bounds.top, devicePixelRatio, bounds.height);
  }
  context.restore();
}
