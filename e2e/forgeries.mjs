// Receipts that must not pass.

/** Copies of a JSON value that each differ in one place: a number or a string is changed, or an array is shorter or longer. */
export function* alterations(value) {
  if (typeof value === 'number') yield value + 1
  if (typeof value === 'string') yield value.slice(0, -1).toLowerCase() + (value.endsWith('0') ? '1' : '0')
  if (Array.isArray(value) && value.length > 0) yield* [value.slice(1), [...value, value[0]]]
  for (const [key, inner] of typeof value === 'object' ? Object.entries(value ?? {}) : []) {
    for (const other of alterations(inner)) yield Object.assign(structuredClone(value), { [key]: other })
  }
}
