// Tests of the bugs that are still open.

import assert from 'node:assert/strict'
import { test } from 'node:test'

/** Runs `body`, which must fail with a message that matches `reason`. Any other failure is passed on. */
export async function failsBecause(reason, body) {
  try {
    await body()
  } catch (error) {
    if (reason.test(error.message)) return
    throw error
  }
  assert.fail('it passes now, so make it an ordinary test, and take it out of the known issues')
}

/** Like `test`, for one that is expected to fail. It is red if it passes, or fails for another reason. */
export function knownIssue(name, reason, body) {
  test(`known issue: ${name}`, (t) => failsBecause(reason, () => body(t)))
}
