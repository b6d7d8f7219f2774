#!/usr/bin/env node
// Lets forge use the compiler from npm, so that it downloads none.

import { text } from 'node:stream/consumers'
import solc from 'solc'

const version = `solc, the solidity compiler commandline interface\nVersion: ${solc.version()}`
console.log(process.argv.includes('--version') ? version : solc.compile(await text(process.stdin)))
