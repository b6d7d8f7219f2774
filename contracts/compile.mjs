// Compiles the contracts into the out/ of the crates that use them, which is committed so that building needs only cargo.
//
//   node contracts/compile.mjs            writes out/
//   node contracts/compile.mjs --check    fails unless out/ is what the sources give
import { mkdirSync, readFileSync, readdirSync, rmSync, writeFileSync } from 'node:fs'
import { createRequire } from 'node:module'
import solc from 'solc'

const SHOP = ['Payments.sol', 'Money.sol', 'Tickets.sol', 'BoxOffice.sol']
const OPTIMIZED = { optimizer: { enabled: true } }
const SAMPLE_SETTINGS = { plain: {}, optimized: OPTIMIZED, 'via-ir': { ...OPTIMIZED, viaIR: true } }

const { resolve } = createRequire(import.meta.url)
const read = (path) => readFileSync(path, 'utf8')
const json = (value) => `${JSON.stringify(value, null, 2)}\n`

/** The contracts that `files` define, as pairs of a name and the compiler's output. */
function compile(files, settings) {
  const eachFile = (value) => Object.fromEntries(files.map((file) => [file, value(file)]))
  const input = {
    language: 'Solidity',
    sources: eachFile((file) => ({ content: read(new URL(file, import.meta.url)) })),
    settings: {
      ...settings,
      evmVersion: 'osaka',
      // Without the hash of the sources, a new comment changes no genesis.
      metadata: { appendCBOR: false },
      outputSelection: eachFile(() => ({ '*': ['abi', 'evm.bytecode.object', 'evm.deployedBytecode.object'] })),
    },
  }
  const output = JSON.parse(solc.compile(JSON.stringify(input), { import: (path) => ({ contents: read(resolve(path)) }) }))
  const errors = (output.errors ?? []).filter((error) => error.severity === 'error')
  if (errors.length > 0) throw new Error(errors.map((error) => error.formattedMessage).join('\n'))
  return files.flatMap((file) => Object.entries(output.contracts[file]))
}

/** Makes the `out/` of `crate` hold `wanted`, a map from names to texts, and nothing else. */
function deliver(crate, wanted) {
  const out = new URL(`../crates/${crate}/out/`, import.meta.url)
  if (process.argv.includes('--check')) {
    const found = new Map(readdirSync(out).map((file) => [file, read(new URL(file, out))]))
    const stale = [...new Set([...found.keys(), ...wanted.keys()])].filter((file) => found.get(file) !== wanted.get(file))
    if (stale.length > 0) {
      console.error(`crates/${crate}/out does not match the sources (${stale.join(', ')}). Run: node contracts/compile.mjs`)
      process.exit(1)
    }
  } else {
    rmSync(out, { recursive: true, force: true })
    mkdirSync(out)
    for (const [file, text] of wanted) writeFileSync(new URL(file, out), text)
  }
}

const shop = new Map()
for (const [name, { abi, evm }] of compile(SHOP, OPTIMIZED)) {
  shop.set(`${name}.abi`, json(abi))
  if (evm.bytecode.object === '') continue
  shop.set(`${name}.bin`, evm.bytecode.object)
  shop.set(`${name}.bin-runtime`, evm.deployedBytecode.object)
}
deliver('core/contracts', shop)

const samples = new Map()
for (const [build, settings] of Object.entries(SAMPLE_SETTINGS)) {
  const codes = compile(['samples/Samples.sol'], settings).map(([name, { evm }]) => [name, evm.bytecode.object])
  samples.set(`samples-${build}.json`, json(Object.fromEntries(codes.filter(([, code]) => code !== ''))))
}
deliver('verify/evm-fuzz', samples)
