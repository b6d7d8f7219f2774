//! revm's own handling of a transaction, with a shorter loop over the opcodes.
//!
//! Its loop for inspectors calls through a pointer, and looks for new logs and journal entries after each opcode. That
//! costs more than most opcodes do: see `journal/evm-guards.md`.

use std::{convert::Infallible, marker::PhantomData};

use revm::{
    Inspector,
    context::result::{EVMError, HaltReason},
    handler::{EvmTr, FrameResult, Handler, ItemOrResult, instructions::InstructionProvider},
    inspector::{InspectorEvmTr, InspectorHandler},
    interpreter::{
        InstructionResult, interpreter::EthInterpreter, interpreter_action::FrameInit,
        interpreter_types::LoopControl,
    },
};

use super::{Revm, fuel};

type Error = EVMError<Infallible>;

#[derive(Default)]
pub(super) struct WatchedHandler<'w>(PhantomData<Revm<'w>>);

impl<'w> Handler for WatchedHandler<'w> {
    type Evm = Revm<'w>;
    type Error = Error;
    type HaltReason = HaltReason;
}

impl<'w> InspectorHandler for WatchedHandler<'w> {
    type IT = EthInterpreter;

    fn inspect_run_exec_loop(&mut self, evm: &mut Revm<'w>, first: FrameInit) -> Result<FrameResult, Error> {
        if let ItemOrResult::Result(result) = evm.inspect_frame_init(first)? {
            return Ok(result);
        }
        let run_frame = if evm.inspector.is_tracking { run_frame::<true> } else { run_frame::<false> };
        loop {
            let ended = match run_frame(evm)? {
                ItemOrResult::Result(result) => result,
                ItemOrResult::Item(callee) => match evm.inspect_frame_init(callee)? {
                    ItemOrResult::Result(result) => result,
                    ItemOrResult::Item(_) => continue,
                },
            };
            if let Some(result) = evm.frame_return_result(ended)? {
                return Ok(result);
            }
        }
    }
}

/// Runs the top frame until it calls another or ends.
fn run_frame<const IS_TRACKING: bool>(evm: &mut Revm) -> Result<ItemOrResult<FrameInit, FrameResult>, Error> {
    let (context, watch, frame, instructions) = evm.ctx_inspector_frame_instructions();
    let (interpreter, table, gas_table) =
        (&mut frame.interpreter, instructions.instruction_table(), instructions.gas_table());
    let end = loop {
        if !watch.admit_opcode::<IS_TRACKING>(interpreter, &mut context.journaled_state.database) {
            break InstructionResult::OutOfGas;
        }
        if let Err(end) = interpreter.step(table, gas_table, context) {
            break end;
        }
    };
    if interpreter.bytecode.action().is_none() {
        interpreter.halt(end);
    }
    // Not the size that revm keeps with the gas. That is what the frame has asked for, even if it could not pay.
    let memory_bytes = interpreter.memory.len();
    let action = interpreter.take_next_action();
    let mut next = frame.process_next_action::<_, Error>(context, action)?;
    if let ItemOrResult::Result(result) = &mut next {
        watch.tank.burn(fuel::of_memory(memory_bytes));
        watch.frame_end(context, &frame.input, result);
        frame.set_finished(true);
    }
    Ok(next)
}
