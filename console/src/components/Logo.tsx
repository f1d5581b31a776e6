import { Group, Text, ThemeIcon } from "@mantine/core";
import { Flame } from "lucide-react";
import type { ReactNode } from "react";

export function Logo(): ReactNode {
  return (
    <Group gap="xs">
      <ThemeIcon color="yellow.7" size={30}>
        <Flame size={19} />
      </ThemeIcon>
      <Text fw={700} size="xl">
        Lantern
      </Text>
    </Group>
  );
}
