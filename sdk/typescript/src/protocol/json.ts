// Schemas for "JSON" and "Canonical JSON" in docs/spec.md. A parsed value has the member names of its JSON form,
// lower-case hexadecimal and a default for each absent member, so JSON.stringify gives text that parses to it again.

import { type Hex, MAX_INTEGER } from "./bytes.js";
import { check, VerificationError } from "./errors.js";

export interface Schema<T> {
  /** Checks the types in a result of JSON.parse. `path` names the value in errors. */
  parse(value: unknown, path: string): T;
  /** Returns the argument for which JSON.stringify gives the canonical text. */
  serialize(value: T): unknown;
}

export type Parsed<S> = S extends Schema<infer T> ? T : never;

/** Builds the schema of a JSON primitive. `convert` returns undefined for an invalid value. */
export function primitive<T>(description: string, convert: (value: unknown) => T | undefined): Schema<T> {
  return {
    parse(value, path) {
      const result = convert(value);
      if (result === undefined) throw new VerificationError(`${path} ${value === undefined ? "is missing" : `must be ${description}`}`);
      return result;
    },
    serialize: (value) => value,
  };
}

export const string = primitive("a string", (value) => (typeof value === "string" ? value : undefined));
export const number = primitive("a number", (value) => (typeof value === "number" ? value : undefined));
export const boolean = primitive("true or false", (value) => (typeof value === "boolean" ? value : undefined));

export const int = primitive("an integer from 0 to 2^53 - 2", (value) =>
  typeof value === "number" && Number.isInteger(value) && value >= 0 && value <= MAX_INTEGER ? value : undefined,
);

export const decimal = primitive("a decimal string from 0 to 2^64 - 1", (value) =>
  typeof value === "string" && /^\d{1,20}$/.test(value) && BigInt(value) < 2n ** 64n ? BigInt(value).toString() : undefined,
);

/** Returns the lower-case digits of `value`, or undefined unless it is the hexadecimal text of `size` bytes. */
export function normalizeHex(value: unknown, size?: number): Hex | undefined {
  if (typeof value !== "string") return undefined;
  const digits = value.trim().toLowerCase().replace(/^0x/, "");
  const hasSize = size === undefined ? digits.length % 2 === 0 : digits.length === 2 * size;
  return hasSize && !/[^0-9a-f]/.test(digits) ? digits : undefined;
}

export const hex = primitive("bytes in hexadecimal", (value) => normalizeHex(value));
export const hex32 = primitive("32 bytes in hexadecimal", (value) => normalizeHex(value, 32));
export const hex64 = primitive("64 bytes in hexadecimal", (value) => normalizeHex(value, 64));

export function array<T>(element: Schema<T>): Schema<T[]> {
  return {
    parse(value, path) {
      check(Array.isArray(value), `${path} must be a list`);
      return value.map((item, index) => element.parse(item, `${path}[${index}]`));
    },
    serialize: (value) => value.map((item) => element.serialize(item)),
  };
}

/** A member whose absence stands for `defaultValue`. */
export function optional<T, D extends T | undefined>(schema: Schema<T>, defaultValue: D): Schema<T | D> {
  return {
    parse: (value, path) => (value === undefined || value === null ? defaultValue : schema.parse(value, path)),
    serialize: (value) => (value === defaultValue ? undefined : schema.serialize(value as T)),
  };
}

/** A member that is absent from the parsed value too if it is `zeroValue`, so that readers without it accept the text. */
export function omissible<T>(schema: Schema<T>, zeroValue: T): Schema<T | undefined> {
  const member = optional(schema, undefined);
  return {
    ...member,
    parse(value, path) {
      const result = member.parse(value, path);
      return result === zeroValue ? undefined : result;
    },
  };
}

/** A member whose absence stands for the empty list. */
export function optionalArray<T>(element: Schema<T>): Schema<T[]> {
  const schema = array(element);
  return {
    parse: (value, path) => schema.parse(value ?? [], path),
    serialize: (value) => (value.length === 0 ? undefined : schema.serialize(value)),
  };
}

/** An object with `members` in canonical order. Unknown members are dropped unless `rejectUnknown` is set. */
export function object<T>(members: { [K in keyof T]: Schema<T[K]> }, { rejectUnknown = false } = {}): Schema<T> {
  const names = Object.keys(members) as (keyof T & string)[];
  return {
    parse(value, path) {
      check(typeof value === "object" && value !== null && !Array.isArray(value), `${path} must be an object`);
      for (const name of rejectUnknown ? Object.keys(value) : []) {
        check(Object.hasOwn(members, name), `${path} has the unknown member ${quoteText(name)}`);
      }
      const source = value as Record<string, unknown>;
      const entries = names.map((name) => [name, members[name].parse(source[name], `${path}.${name}`)]);
      return Object.fromEntries(entries.filter(([, member]) => member !== undefined)) as T;
    },
    serialize: (value) => Object.fromEntries(names.map((name) => [name, members[name].serialize(value[name])])),
  };
}

/** The text of a Petrel key file, a PEM private key, or a bare key of at least 32 bytes in hexadecimal. */
const KEY_MATERIAL = /petrel-[a-z]+-key-v\d+:\s*\w*|-----BEGIN[^-]*PRIVATE KEY[^]*|[0-9a-f]{64,}/gi;

/** Removes whatever can be a private key from text that a caller supplied, so that an error message can show the rest. */
export function redactKeys(text: string): string {
  return text.replace(KEY_MATERIAL, "[redacted]");
}

/** Quotes the start of untrusted `text` for an error message, without control characters and key material. */
export function quoteText(text: string, maxLength = 80): string {
  return JSON.stringify(redactKeys(text.slice(0, maxLength + 64)).slice(0, maxLength).replace(/\p{C}/gu, "\ufffd"));
}

/** JSON.parse for a file, which may start with a byte order mark. `name` identifies it in errors. */
export function parseText(text: string, name: string): unknown {
  try {
    return JSON.parse(text.replace(/^\ufeff/, ""));
  } catch (error) {
    // The SyntaxError quotes the text, which can be a key file that was passed by mistake. Only its position is kept.
    throw new VerificationError(`${name} is not JSON${/ at position \d+/.exec((error as Error).message)?.[0] ?? ""}`);
  }
}
