export {
  type BuildOptions,
  type Signer,
  buildBundle,
  bundleId,
  signBundle,
  signCancellation,
  signersOf,
  typedDataOf,
} from './bundle.js'
export { type Client, type ClientOptions, connect } from './client.js'
export { ApiError, Code } from './errors.js'
export { withHints } from './hints.js'
export * from './types.js'
