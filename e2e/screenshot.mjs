// Takes docs/live-page.png: an on-sale, during which one ledger is frozen. It needs pngquant.
//
//   cargo build && node e2e/screenshot.mjs

import { execFileSync } from 'node:child_process'
import { writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { setTimeout as sleep } from 'node:timers/promises'
import { openPage, startBrowser } from './browser.mjs'
import { ROOT, startNetwork } from './network.mjs'

const [network, browser] = await Promise.all([startNetwork([]), startBrowser()])
try {
  const { page } = await openPage(browser, network.gateways[0], { deviceScaleFactor: 2 })
  const press = async (button, thenMs) => {
    await page.getByRole('button', { name: button }).click()
    await sleep(thenMs)
  }
  await press('Everyday traffic', 55_000)
  await page.getByRole('combobox').selectOption('marketplace-0')
  await press('Freeze', 1_000)
  await press('Buy a ticket', 1_000)
  await press('Start an on-sale', 7_500)
  writeFileSync(join(ROOT, 'docs/live-page.png'), execFileSync('pngquant', ['-'], { input: await page.screenshot() }))
} finally {
  await Promise.all([browser.close(), network.stop()])
}
