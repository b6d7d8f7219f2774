//! Where the words that move are, in a frame's memory, input or output.

use alloy_primitives::U256;

use super::words::Tag;

/// A range of bytes.
#[derive(Debug, Clone, Copy)]
pub(super) struct Span {
    pub(super) start: u64,
    pub(super) end: u64,
}

impl Span {
    /// No gas pays for 4 GiB of memory, so nothing is ever found at an offset that has been cut short.
    pub(super) fn new(offset: U256, length: U256) -> Self {
        Self::at(offset.saturating_to::<u32>().into(), length.saturating_to::<u32>().into())
    }

    pub(super) fn at(start: u64, length: u64) -> Self {
        Self { start, end: start.saturating_add(length) }
    }

    pub(super) fn len(self) -> u64 {
        self.end - self.start
    }
}

/// A word that moves, or what is left of one. It is whole if it has 32 bytes, since pieces are never joined.
#[derive(Debug, Clone, Copy)]
pub(super) struct Piece {
    pub(super) span: Span,
    pub(super) tag: Tag,
}

impl Piece {
    fn within(self, span: Span) -> Option<Self> {
        let span = Span { start: self.span.start.max(span.start), end: self.span.end.min(span.end) };
        (span.start < span.end).then_some(Self { span, ..self })
    }
}

/// The pieces in some bytes, in no order. All other bytes are plain. Real contracts have a handful.
#[derive(Debug, Default)]
pub(super) struct Shadow(pub(super) Vec<Piece>);

impl Shadow {
    /// The pieces within `span`, counted from its start.
    pub(super) fn pieces(&self, span: Span) -> impl Iterator<Item = Piece> {
        let from_start = move |piece: Piece| Piece {
            span: Span::at(piece.span.start - span.start, piece.span.len()),
            ..piece
        };
        self.0.iter().filter_map(move |piece| piece.within(span)).map(from_start)
    }

    pub(super) fn read(&self, span: Span) -> Self {
        Self(self.pieces(span).collect())
    }

    /// Makes `span` plain.
    pub(super) fn clear(&mut self, span: Span) {
        let mut tail = None;
        self.0.retain_mut(|piece| {
            if piece.within(span).is_none() {
                return true;
            }
            tail = tail.or(piece.within(Span { start: span.end, end: u64::MAX }));
            piece.span.end = span.start;
            piece.span.start < span.start
        });
        self.0.extend(tail);
    }

    /// Overwrites `span` with as much of `source` as fits.
    pub(super) fn write(&mut self, span: Span, source: &Self) {
        self.clear(span);
        let to_place =
            |piece: Piece| Piece { span: Span::at(span.start + piece.span.start, piece.span.len()), ..piece };
        self.0.extend(source.pieces(Span::at(0, span.len())).map(to_place));
    }
}
