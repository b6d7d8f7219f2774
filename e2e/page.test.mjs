// The live page in headless Chromium, against a running network.

import assert from 'node:assert/strict'
import { readFileSync, writeFileSync } from 'node:fs'
import { after, test } from 'node:test'
import { Status, connect } from '@superbuilder/sdk'
import { openPage, startBrowser } from './browser.mjs'
import { replicasOf, startNetwork, until } from './network.mjs'

const [network, browser] = await Promise.all([startNetwork(), startBrowser()])
after(() => Promise.all([browser.close(), network.stop()]))
const [gateway] = network.gateways
const client = await connect(gateway)
const { page, seen } = await openPage(browser, gateway)
const settingsOf = async (url) => (await fetch(`${url}/settings.json`)).json()
const controls = `http://127.0.0.1:${(await settingsOf(gateway)).controlsPort}`

const press = (name) => page.getByRole('button', { name }).click()
const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor()
const numberIn = async (selector) => Number((await page.textContent(selector)).replace(/[^\d.]/g, ''))
const lane = (name) => `#groups [data-name="${name}"]`

async function search(query) {
  await page.getByRole('textbox').fill(query)
  await page.keyboard.press('Enter')
}

/** How many of the pixels in the newest stretch of a lane are red. */
const redIn = (name, shown = page) =>
  shown.evaluate((selector) => {
    const canvas = document.querySelector('canvas')
    const [row, whole] = [document.querySelector(selector), canvas].map((it) => it.getBoundingClientRect())
    const { data } = canvas.getContext('2d').getImageData(whole.width - 120, row.top - whole.top, 80, row.height)
    return data.filter((red, at) => at % 4 === 0 && red > 200 && data[at + 1] < 120).length
  }, lane(name))

test('each group has a lane, with its leader', async () => {
  await shows('#verdict', 'all healthy')
  assert.deepEqual(await page.locator('#groups b').allTextContents(), [
    'payments-0',
    'payments-1',
    'ticketing-0',
    'builder-0',
  ])
  assert.equal(await page.locator('#groups .leader').count(), 4)
})

test('a ticket is bought and followed from saved to final, into its block and back', async () => {
  await press('Buy a ticket')
  await shows('.journey', /Saved.*Linked.*Final.*Certified/)
  const id = await page.textContent('#inspector > code')
  const { status, link } = await client.status(id)
  assert.equal(status, Status.applied)

  // Either ledger may seal first, and the receipt says which did.
  const headers = (await client.call('sb_getReceipt', { id })).parts.map((part) => part.block.header)
  assert.match(headers.map(({ ledger }) => ledger).sort().join(), /^payments-\d,ticketing-0$/)
  const seals = headers
    .toSorted((one, other) => one.sealedAtMs - other.sealedAtMs)
    .map(({ ledger, height }) => `${ledger}, block ${height}`)
  await shows('.journey', new RegExp(`Saved.*Linked.*by builder-0, in link ${link}.*Final.*${seals.join('.*')}.*Certified`))

  await page.getByRole('link', { name: 'ticketing-0, block' }).click()
  await shows('#inspector dl', new RegExp(`builder-0, link ${link}Singles0Parts committed1$`))
  await page.locator(`#inspector a[href="#${id}"]`).click()
  await shows('#inspector .rows', 'buy-ticket 1 cup-final')
})

test('an applied bundle is shown as such while one of its ledgers is frozen, and in full afterwards', async () => {
  await network.struck('SIGSTOP', replicasOf('ticketing-0'), async () => {
    await page.reload()
    await shows('#inspector', /applied.*Saved.*Final.*No answer yet/)
  })
  await shows('#inspector', /Certified.*Steps/)
  await shows('#verdict', 'all healthy')
})

test('a block is found by its height or its hash, and what is not there is said not to be', async () => {
  const { hash } = await client.call('sb_getHeader', { ledger: 'payments-1', height: 1 })
  await search('payments-1 1')
  await shows('#inspector', hash)
  await search(`0x${'f'.repeat(64)}`)
  await shows('#inspector', 'No bundle with this id')
  await search(hash)
  await shows('#inspector', 'payments-1, block 1')
  await search('payments-1 999999')
  await shows('#inspector', 'not found')
})

test('a click on a lane opens the block under it', async () => {
  const [canvas, row] = await Promise.all(['canvas', lane('payments-0')].map((it) => page.locator(it).boundingBox()))
  await until('a block is hit', async () => {
    await page.mouse.click(canvas.x + canvas.width - 120, row.y + row.height / 2)
    return /^payments-0, block \d+/.test(await page.textContent('#inspector h2'))
  })
})

test('a ledger whose time leaps ahead and then goes back is shown as healthy, with its newest blocks', async (t) => {
  const ledger = 'payments-1'
  const leap = (await client.call('sb_waitForHeight', { ledger, height: 1 })) + 2
  // One block is a year ahead. Those after it are three slots behind, so they repeat slots that have had a block.
  const slotsAhead = (height) => (height < leap ? 0 : height === leap ? 365 * 86_400 : -3)
  const { page: misled, seen } = await openPage(browser, 'about:blank')
  t.after(() => misled.close())
  await misled.routeWebSocket(/./, (socket) => {
    const [server, calls] = [socket.connectToServer(), new Map()]
    socket.onMessage((text) => (calls.set(JSON.parse(text).id, JSON.parse(text)), server.send(text)))
    server.onMessage((text) => {
      const answer = JSON.parse(text)
      const { method, params } = calls.get(answer.id)
      if (method === 'sb_getSummaries' && params.ledger === ledger) {
        for (const block of answer.result ?? []) block.slot += slotsAhead(block.height)
      }
      if (method === 'sb_getHealth') {
        const { pulse } = answer.result.groups.find(({ name }) => name === ledger)
        pulse.slot += slotsAhead(pulse.height)
        pulse.timeMs += slotsAhead(pulse.height) * client.info.network.slotMs
      }
      socket.send(JSON.stringify(answer))
    })
  })
  await misled.goto(gateway)

  const note = misled.locator(`${lane(ledger)} small`)
  await until('it seals on', async () => Number((await note.textContent()).replace(/\D/g, '')) > leap + 3)
  await misled.locator('#verdict', { hasText: 'all healthy' }).waitFor()
  assert.equal(await redIn(ledger, misled), 0)

  const [canvas, row] = await Promise.all(['canvas', lane(ledger)].map((it) => misled.locator(it).boundingBox()))
  const heights = new Set()
  for (let x = canvas.x + 5; x < canvas.x + canvas.width; x += 12) {
    await misled.mouse.move(x, row.y + row.height / 2)
    const tip = await misled.locator('#tip:visible').allTextContents()
    if (tip.length > 0) heights.add(Number(tip[0].match(/block (\d+)/)[1]))
  }
  assert.deepEqual([leap - 1, leap, leap + 1].filter((height) => heights.has(height)), [leap + 1])
  assert.deepEqual(seen.errors, [])
})

test('a frozen ledger is seen to stall while the others carry on, and then to recover', async () => {
  await page.getByRole('combobox').selectOption('payments-1')
  await press('Freeze')
  await shows('#verdict', 'payments-1 stalled · 2 ledgers carrying on')
  const height = await numberIn(`${lane('payments-0')} small`)
  await until('payments-0 has more blocks', async () => (await numberIn(`${lane('payments-0')} small`)) >= height + 3)
  await until(
    'only its lane is red',
    async () => (await redIn('payments-1')) > 1000 && (await redIn('payments-0')) === 0,
  )
  await shows('#verdict', 'all healthy')
})

test('a crashed builder gets another leader, and its replica comes back', async () => {
  const leader = await page.getAttribute(`${lane('builder-0')} .leader`, 'title')
  await press('Crash the builder')
  await page
    .locator(`${lane('builder-0')}:has(.leader) .missing[title="${leader.replace('leader', 'missing')}"]`)
    .waitFor()
  await shows('#verdict', 'all healthy')
})

test('without rounds, a purchase is final only after its seals and its certificate', async (t) => {
  const plain = await startNetwork(['--ledgers', 'payments=1,ticketing=1', '--gateways', '1', '--round-ms', '0'])
  const { page } = await openPage(browser, plain.gateways[0])
  t.after(() => page.close().then(plain.stop))
  await page.getByRole('button', { name: 'Buy a ticket' }).click()
  await page.locator('.journey', { hasText: /Saved.*Linked.*, block .*, block .*Certified.*Final/ }).waitFor()
})

test('an on-sale shows in the rate and the waits, without the page fetching a block', async () => {
  seen.methods.clear()
  await press('Start an on-sale')
  await until('the rate rises', async () => (await numberIn('#rate b')) > 100)
  await shows('#wait', /\d m?s.*p99/)
  assert.deepEqual([...seen.methods].sort(), ['sb_getHealth', 'sb_getSummaries', 'sb_getTraffic'])
})

test('summaries agree with the blocks that they sum up', async () => {
  await press('Everyday traffic')
  for (const [ledger, isFirst] of [
    ['payments-0', true],
    ['ticketing-0', false],
  ]) {
    const settled = await until('a block holds both singles and parts', async () => {
      const summaries = await client.call('sb_getSummaries', { ledger, fromHeight: 1 })
      const settled = summaries.filter(({ links }) => links.every((link) => link.open === 0))
      return settled.some(({ singles, links }) => singles > 1 && links.length > 0) && settled
    })
    for (const summary of settled) {
      const { seal, own, linked } = await client.call('sb_getBlock', { ledger, height: summary.height })
      const links = linked.map(({ group, committed: { length: committed }, void: voided }) => {
        return { group, open: 0, void: voided.length, committed, first: isFirst ? committed : 0 }
      })
      const { height, slot } = seal.header
      assert.deepEqual(summary, { height, slot, hash: seal.hash, singles: own.length, links })
    }
  }
})

test('the page says when its gateway is gone, and carries on when it is back', async () => {
  await network.struck('SIGKILL', ['gateway/0'], () => shows('#verdict', 'no answer from the gateway'))
  await shows('#verdict', 'all healthy')
})

test('the buttons answer only to posts from the page of this network', async () => {
  const strangers = [{}, { origin: 'https://example.com' }, { origin: 'null' }, { origin: 'http://127.0.0.1:1' }]
  for (const headers of strangers) {
    assert.equal((await fetch(`${controls}/buy-ticket`, { method: 'POST', headers })).status, 403)
  }
  assert.equal((await fetch(`${controls}/buy-ticket`, { headers: { origin: gateway } })).status, 403)
  assert.equal((await fetch(`${controls}/buy-ticket`, { method: 'POST', headers: { origin: gateway } })).status, 200)
})

test('a production gateway serves the page with no buttons, and has no route for them', async () => {
  const [url, { pid, config }] = [network.gateways[1], network.node('gateway/1')]
  // A node is a lab node by its `[lab]` table alone. The port of the buttons stays in the file.
  writeFileSync(config, readFileSync(config, 'utf8').replace(/^\[lab[^]*/m, ''))
  process.kill(pid, 'SIGKILL')
  await until('it is back', () =>
    settingsOf(url).then(
      (it) => it.controlsPort === null,
      () => false,
    ),
  )

  const { page: production } = await openPage(browser, url)
  await production.locator('#inspector h2').waitFor()
  await production.waitForLoadState('networkidle')
  assert.equal(await production.getByRole('button').count(), 0)
  for (const path of ['buy-ticket', 'everyday', 'on-sale', 'freeze/payments-0', 'crash-builder']) {
    const headers = { origin: url }
    assert.equal((await fetch(`${url}/${path}`, { headers })).status, 404)
    assert.equal((await fetch(`${url}/${path}`, { method: 'POST', headers })).status, 415)
  }
})

test('all this loaded nothing from elsewhere, and raised no error', () => {
  assert.deepEqual(new Set(seen.urls.map((url) => new URL(url).origin)), new Set([gateway, controls]))
  assert.deepEqual(seen.errors, [])
})
