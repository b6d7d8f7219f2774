export type * as Api from './api.js'
export {
  type BuildOptions,
  type ExpectedLog,
  type Signer,
  buildBundle,
  bundleId,
  expectLog,
  signBundle,
  signCancellation,
  signatureOf,
  signersOf,
  typedDataOf,
  withSignatures,
} from './bundle.js'
export { type Client, type ClientOptions, connect } from './client.js'
export { ApiError, Code } from './errors.js'
export { withHints } from './hints.js'
export type * as Indexed from './indexed.js'
export { type Indexer, connectIndexer } from './indexer.js'
export type { FollowOptions } from './subscriptions.js'
export * from './types.js'
