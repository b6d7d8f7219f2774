// Writes src/api.ts from the API's OpenRPC document. With --check, fails if that file is stale.

import { readFileSync, writeFileSync } from 'node:fs'
import { compile } from 'json-schema-to-typescript'

const TARGET = new URL('src/api.ts', import.meta.url)
const COMMAND = 'npm run generate --workspace sdk'

function adapted(_key, schema) {
  // viem takes bytes only as this type.
  if (schema?.pattern?.startsWith('^0x')) return { ...schema, tsType: '`0x${string}`' }
  // A reference with words of its own would become a numbered copy of its type.
  return schema?.$ref && schema.description ? { description: schema.description, allOf: [{ $ref: schema.$ref }] } : schema
}

const { methods, components } = JSON.parse(readFileSync(new URL('../docs/openrpc.json', import.meta.url)), adapted)

/** The schema of an object, from a list of OpenRPC's content descriptors. */
const objectOf = (fields) => ({
  type: 'object',
  properties: Object.fromEntries(fields.map(({ name, schema }) => [name, schema])),
  required: fields.filter(({ required = true }) => required).map(({ name }) => name),
})

const describe = ({ name, description, params, result }) => ({
  name,
  schema: { description, ...objectOf([{ name: 'params', schema: objectOf(params) }, result]) },
})

// A subscription of the API needs a WebSocket, which the SDK does not use.
const calls = methods.filter((method) => !method['x-notification'])
const types = await compile({ ...objectOf(calls.map(describe)), components, definitions: components.schemas }, 'Methods', {
  additionalProperties: false,
  bannerComment: `// Made from docs/openrpc.json. To refresh: ${COMMAND}`,
  style: { semi: false, singleQuote: true, bracketSpacing: true },
})

if (!process.argv.includes('--check')) writeFileSync(TARGET, types)
else if (readFileSync(TARGET, 'utf8') !== types) throw new Error(`sdk/src/api.ts is stale: run ${COMMAND}`)
