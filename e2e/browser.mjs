import { execFileSync } from 'node:child_process'
import { chromium } from 'playwright-core'
import { PATIENCE_MS } from './network.mjs'

export function startBrowser() {
  const executablePath = process.env.CHROMIUM ?? execFileSync('which', ['chromium'], { encoding: 'utf8' }).trim()
  return chromium.launch({ executablePath, args: ['--disable-gpu', '--disable-quic'] })
}

/** Opens `url`, and keeps what the page asks for and what goes wrong in it. */
export async function openPage(browser, url, options = {}) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 860 }, ...options })
  const seen = { errors: [], urls: [], methods: new Set() }
  page.setDefaultTimeout(PATIENCE_MS)
  page.on('pageerror', (error) => seen.errors.push(error))
  page.on('request', (request) => seen.urls.push(request.url()))
  page.on('websocket', (socket) =>
    socket.on('framesent', ({ payload }) => seen.methods.add(JSON.parse(payload).method)),
  )
  await page.goto(url)
  return { page, seen }
}
