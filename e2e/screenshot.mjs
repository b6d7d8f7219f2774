// Takes docs/live-page.png: an on-sale, during which one ledger is frozen.  node e2e/screenshot.mjs

import { join } from 'node:path'
import { setTimeout as sleep } from 'node:timers/promises'
import { openPage, startBrowser } from './browser.mjs'
import { ROOT, startNetwork } from './network.mjs'

const [network, browser] = await Promise.all([startNetwork([]), startBrowser()])
try {
  const { page } = await openPage(browser, network.gateways[0], { deviceScaleFactor: 1.25 })
  const press = async (button, thenMs) => {
    await page.getByRole('button', { name: button }).click()
    await sleep(thenMs)
  }
  await press('Everyday traffic', 40_000)
  await press('Start an on-sale', 7_000)
  await page.getByRole('combobox').selectOption('marketplace-1')
  await press('Freeze', 6_000)
  await press('Buy a ticket', 4_400)
  await page.screenshot({ path: join(ROOT, 'docs/live-page.png') })
} finally {
  await Promise.all([browser.close(), network.stop()])
}
