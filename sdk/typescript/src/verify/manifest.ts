// The manifest and the files that it lists: checks 1 to 4, 9 and 10.

import { createHash } from "node:crypto";
import {
  check, checkEqual, checkRange, encodeField, extendRosters, type Field, type Hex, isStrictlyAscending, list, listTerms, MAX_INTEGER,
  type Network, rosterChangesSchema, selectRoster, signatureSchema, str, u64, verifySignature,
} from "../protocol/index.js";
import * as json from "../protocol/json.js";
import { readCanonicalJson } from "./canonical-json.js";
import { type Failure, runCheck } from "./failure.js";
import { checkFileSize, type FileSource, findFile, hashFile, type TranscriptFile } from "./files.js";

export const MAX_MANIFEST_SIZE = 2 ** 22;

const manifestSchema = json.object({
  version: json.int,
  network_id: json.hex32,
  round: json.int,
  files: json.optionalArray(json.object({ name: json.string, size: json.int, hash: json.hex32 })),
  rosters: rosterChangesSchema,
  signature: signatureSchema,
});
export type Manifest = json.Parsed<typeof manifestSchema>;

/** A file whose size and `hash` have been checked against the manifest. */
export type ListedFile = TranscriptFile & { hash: Hex };
export type ListedFiles = Record<string, ListedFile>;

/** The files that a transcript must have, and whom a failure of each one names. */
export type FileAuthors = Map<string, Omit<Failure, "class">>;

/** Checks 1 to 3. */
export async function readManifest(network: Network, directory: FileSource): Promise<Manifest> {
  const manifest = await runCheck({ class: "manifest" }, () => parseManifest(directory));
  await runCheck({ class: "wrong_network" }, () => checkEqual("the transcript's network_id", manifest.network_id, network.network_id));
  const digest = computeManifestDigest(manifest);
  await runCheck({ class: "manifest" }, () =>
    verifySignature(findManifestRoster(network, manifest), { type: "manifest", round: manifest.round, slot: 0, digest }, manifest.signature),
  );
  return manifest;
}

/** Returns `network` with the roster changes of `manifest`, and the roster of its round. */
export function findManifestRoster(network: Network, { rosters, round }: Manifest): Network {
  const extended = extendRosters(network, rosters);
  const expectedCount = listTerms(extended).filter(({ first_label }) => first_label <= round).length - 1;
  checkEqual("the number of roster changes in the manifest", rosters.length, expectedCount);
  return selectRoster(extended, round);
}

/** `Hash(name, ...)` for version 1, and `Hash2(name, ...)` for version 2. */
export function hashRecord(version: number, name: string, ...fields: Field[]): Hex {
  return createHash("sha256").update(encodeField([str(`petrel/v${version}/${name}`), fields])).digest("hex");
}

export function computeManifestDigest({ version, files }: Manifest): Hex {
  return hashRecord(version, "manifest", list(files.map(({ name, size, hash }) => [str(name), u64(size), hash])));
}

function parseManifest(directory: FileSource): Manifest {
  const manifest = readCanonicalJson(findFile(directory, "manifest.json"), manifestSchema, MAX_MANIFEST_SIZE, 2);
  checkRange("the manifest's round", manifest.round, 1, MAX_INTEGER);
  for (const { name, size } of manifest.files) {
    check(/^[a-z][a-z0-9-]{0,31}\.[a-z]{1,8}$/.test(name) && name !== "manifest.json", `${json.quoteText(name)} is not a valid file name`);
    checkRange(`the listed size of ${name}`, size, 0, 2 ** 40);
  }
  check(isStrictlyAscending(manifest.files.map(({ name }) => name)), "the file names are not strictly ascending");
  return manifest;
}

function findEntry(manifest: Manifest, name: string): Manifest["files"][number] {
  const entry = manifest.files.find((file) => file.name === name);
  check(entry !== undefined, `the manifest does not list ${name}`);
  return entry;
}

export function verifyContent(directory: FileSource, { name, size, hash }: Manifest["files"][number]): ListedFile {
  const file = findFile(directory, name);
  checkFileSize(file, size);
  checkEqual(`the content hash of ${name}`, hashFile(file), hash);
  return { ...file, hash };
}

/** Check 4, for one file. */
export async function readListedJson<T extends { version: number }>(
  directory: FileSource, manifest: Manifest, name: string, schema: json.Schema<T>, maxSize: number,
): Promise<T> {
  const { operator } = manifest.signature;
  const entry = await runCheck({ class: "file_set", operator }, () => findEntry(manifest, name));
  const file = await runCheck({ class: "file_content", operator }, () => verifyContent(directory, entry));
  return runCheck({ class: "format", operator }, () => {
    const version = name === "header.json" ? 1 : manifest.version;
    const value = readCanonicalJson(file, schema, maxSize, version);
    checkEqual(`the version of ${name}`, value.version, version);
    return value;
  });
}

/** Checks 9 and 10. */
export async function verifyFiles(directory: FileSource, manifest: Manifest, authors: FileAuthors): Promise<ListedFiles> {
  await runCheck({ class: "file_set", operator: manifest.signature.operator }, () => {
    for (const name of authors.keys()) findEntry(manifest, name);
    for (const { name } of manifest.files) check(authors.has(name), `the manifest lists the unexpected file ${name}`);
  });
  const files: ListedFiles = {};
  for (const entry of manifest.files) {
    files[entry.name] = await runCheck({ class: "file_content", ...authors.get(entry.name) }, () => verifyContent(directory, entry));
  }
  return files;
}
