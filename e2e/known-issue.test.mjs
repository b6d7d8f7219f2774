import assert from 'node:assert/strict'
import { test } from 'node:test'
import { failsBecause } from './known-issue.mjs'

test('an expected failure must fail, and for its own reason', async () => {
  await failsBecause(/its own/, async () => assert.fail('its own reason'))
  await assert.rejects(failsBecause(/its own/, async () => assert.fail('another reason')), /another reason/)
  await assert.rejects(failsBecause(/./, async () => {}), /it passes now/)
})
