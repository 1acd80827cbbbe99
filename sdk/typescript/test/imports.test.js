import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import typescript from "typescript";

test("the source has no import cycle, not even of types", () => {
  const sourceDirectory = join(import.meta.dirname, "../src");
  const checkedPaths = new Set();
  function checkImports(path, importers) {
    assert.ok(!importers.includes(path), `import cycle: ${[...importers, path].join(" -> ")}`);
    if (checkedPaths.has(path)) return;
    for (const { fileName } of typescript.preProcessFile(readFileSync(join(sourceDirectory, path), "utf8")).importedFiles) {
      if (fileName.startsWith(".")) checkImports(join(dirname(path), fileName.replace(/js$/, "ts")), [...importers, path]);
    }
    checkedPaths.add(path);
  }
  for (const path of readdirSync(sourceDirectory, { recursive: true })) if (path.endsWith(".ts")) checkImports(path, []);
  assert.ok(checkedPaths.has("index.ts"));
});
