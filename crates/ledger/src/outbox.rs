//! One stream's receipts that have not been acknowledged.
//!
//! They are written in order and nearly all leave within milliseconds, so they are kept in pages of neighbours, where
//! either costs a bit and no search. Those for a shard that is down stay behind, and must not keep their pages' room.

use std::{collections::BTreeMap, ops::Deref, sync::Arc};

use crate::{Receipt, Terms};

/// How many receipt numbers one page covers.
const PAGE: u64 = u64::BITS as u64;
/// The pages of so many of the newest receipts keep their room, about a megabyte, since they are about to be emptied.
const RECENT: u64 = 256 * PAGE;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Outbox {
    pub(crate) last: u64,
    /// No page is empty.
    pages: BTreeMap<u64, Held>,
    len: usize,
    /// By number, for the receipts that have any.
    pub(crate) terms: BTreeMap<u64, Box<Terms>>,
}

/// Each mask has a bit for each number.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Page {
    /// In ascending order.
    receipts: Vec<Receipt>,
    /// What is in `receipts`, and which of those are not acknowledged.
    stored: u64,
    open: u64,
}

/// A cut copies the recent pages, and shares the others until they are written. To write a page that may be shared takes an atomic
/// instruction, which waits for every store of the payment before.
#[derive(Clone, Debug, Eq)]
enum Held {
    Recent(Box<Page>),
    Aged(Arc<Page>),
}

impl Held {
    #[inline]
    fn to_mut(&mut self) -> &mut Page {
        match self {
            Held::Recent(page) => page,
            Held::Aged(page) => Arc::make_mut(page),
        }
    }
}

impl Deref for Held {
    type Target = Page;

    #[inline]
    fn deref(&self) -> &Page {
        match self {
            Held::Recent(page) => page,
            Held::Aged(page) => page,
        }
    }
}

impl PartialEq for Held {
    fn eq(&self, other: &Held) -> bool {
        **self == **other
    }
}

impl Outbox {
    /// The number of the newest receipt ever written.
    pub fn last(&self) -> u64 {
        self.last
    }

    /// Every receipt up to this number has been acknowledged.
    pub(crate) fn acknowledged(&self) -> u64 {
        self.after(0).next().map_or(self.last, |oldest| oldest.number - 1)
    }

    pub fn get(&self, number: u64) -> Option<&Receipt> {
        self.pages.get(&(number / PAGE))?.get(number)
    }

    /// Those of these receipts that it has. Neighbours in the list share the search for their page.
    pub fn pick(&self, numbers: impl Iterator<Item = u64>) -> impl Iterator<Item = &Receipt> {
        let mut current = (u64::MAX, None);
        numbers.filter_map(move |number| {
            if current.0 != number / PAGE {
                current = (number / PAGE, self.pages.get(&(number / PAGE)));
            }
            current.1?.get(number)
        })
    }

    /// In ascending order.
    pub fn after(&self, number: u64) -> impl Iterator<Item = &Receipt> {
        let open = self
            .pages
            .range(number / PAGE..)
            .flat_map(|(_, page)| page.receipts.iter().filter(|receipt| page.open & bit(receipt.number) != 0));
        open.skip_while(move |receipt| receipt.number <= number)
    }

    /// The terms that go with these receipts in a delivery.
    pub fn terms_of(&self, receipts: &[Receipt]) -> BTreeMap<u64, Terms> {
        let terms = |receipt: &Receipt| Some((receipt.number, (**self.terms.get(&receipt.number)?).clone()));
        receipts.iter().filter_map(terms).collect()
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// Its receipts as they are now, without their terms. This copies only the recent pages.
    pub(crate) fn share(&self) -> Outbox {
        Outbox { pages: self.pages.clone(), terms: BTreeMap::new(), ..*self }
    }

    /// About how many bytes [`Outbox::share`] takes.
    pub(crate) fn unshared_bytes(&self) -> usize {
        let copied = |held: &Held| match held {
            Held::Recent(page) => size_of::<Page>() + size_of_val(&page.receipts[..]),
            Held::Aged(_) => 0,
        };
        size_of::<Outbox>() + self.pages.values().map(|held| size_of::<(u64, Held)>() + copied(held)).sum::<usize>()
    }

    /// Returns the receipt that had this number before, if any.
    #[inline(always)]
    pub(crate) fn insert(&mut self, receipt: Receipt) -> Option<Receipt> {
        let is_busy = self.len >= PAGE as usize;
        let new_page = || match receipt.number == self.last {
            true if is_busy => {
                Held::Recent(Page { receipts: Vec::with_capacity(PAGE as usize), ..Page::default() }.into())
            }
            true => Held::Recent(Box::default()),
            false => Held::Aged(Arc::default()),
        };
        let page = match self.pages.last_entry() {
            Some(last) if *last.key() == receipt.number / PAGE => last.into_mut().to_mut(),
            _ => self.pages.entry(receipt.number / PAGE).or_insert_with(new_page).to_mut(),
        };
        let (old, bit) = (page.get(receipt.number).copied(), bit(receipt.number));
        if page.stored < bit {
            page.receipts.push(receipt);
        } else if page.stored & bit == 0 {
            page.receipts.insert(page.place(receipt.number), receipt);
        } else {
            let place = page.place(receipt.number);
            page.receipts[place] = receipt;
        }
        (page.stored, page.open) = (page.stored | bit, page.open | bit);
        self.len += usize::from(old.is_none());
        if bit == 1
            && let Some(aged) = receipt.number.checked_sub(RECENT + PAGE)
            && let Some(page) = self.pages.get_mut(&(aged / PAGE))
        {
            page.to_mut().compact();
            *page = Held::Aged(std::mem::take(page.to_mut()).into());
        }
        old
    }

    /// Drops those of these receipts that it has, and shows each to `dropped` with its terms. Neighbours in the list share the
    /// search for their page.
    pub(crate) fn remove(
        &mut self,
        numbers: impl IntoIterator<Item = u64>,
        mut dropped: impl FnMut(&Receipt, Option<Box<Terms>>),
    ) {
        let mut numbers = numbers.into_iter().peekable();
        while let Some(first) = numbers.next() {
            let Some(page) = self.pages.get_mut(&(first / PAGE)).filter(|page| page.open & bit(first) != 0) else {
                continue;
            };
            let page = page.to_mut();
            let neighbours = std::iter::from_fn(|| numbers.next_if(|number| number / PAGE == first / PAGE));
            for number in std::iter::once(first).chain(neighbours) {
                if let Some(receipt) = page.get(number) {
                    dropped(receipt, self.terms.remove(&number));
                    page.open &= !bit(number);
                    self.len -= 1;
                }
            }
            if page.open == 0 {
                self.pages.remove(&(first / PAGE));
            } else if !(first..first.saturating_add(RECENT)).contains(&self.last) {
                page.compact();
            }
        }
    }

    /// Frees a page, if there is one. The outbox is of no more use.
    pub(crate) fn shed(&mut self) -> bool {
        self.pages.pop_first().is_some() || self.terms.pop_first().is_some()
    }
}

impl Page {
    #[inline]
    fn get(&self, number: u64) -> Option<&Receipt> {
        (self.open & bit(number) != 0).then(|| &self.receipts[self.place(number)])
    }

    fn compact(&mut self) {
        if self.open.count_ones() <= self.stored.count_ones() / 4 {
            self.receipts.retain(|receipt| self.open & bit(receipt.number) != 0);
            self.receipts.shrink_to_fit();
            self.stored = self.open;
        }
    }

    fn place(&self, number: u64) -> usize {
        (self.stored & (bit(number) - 1)).count_ones() as usize
    }
}

fn bit(number: u64) -> u64 {
    1 << (number % PAGE)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Amount, mix};

    fn remove(outbox: &mut Outbox, number: u64) -> Option<Receipt> {
        let mut dropped = None;
        outbox.remove([number, number], |&receipt, _| assert!(dropped.replace(receipt).is_none()));
        dropped
    }

    #[test]
    fn it_is_a_sorted_map_whose_room_follows_what_is_open() {
        let (mut outbox, mut model) = (Outbox::default(), BTreeMap::new());
        let (currency, amount) = ("PNY".parse().unwrap(), Amount::MAX);
        for step in 0..40_000u64 {
            let (number, is_filling) = (mix(step) % 300, step / 2_000 % 2 == 0);
            if is_filling == (step % 16 > 0) {
                let transfer = u128::from(step).into();
                let receipt = Receipt { number, transfer, from: 1.into(), to: 2.into(), amount, currency };
                assert_eq!(outbox.insert(receipt), model.insert(number, receipt));
            } else {
                assert_eq!(remove(&mut outbox, number), model.remove(&number));
            }
            assert_eq!((outbox.len(), outbox.get(number + 1)), (model.len(), model.get(&(number + 1))));
            assert!(outbox.after(number).eq(model.range(number + 1..).map(|(_, receipt)| receipt)));
            assert!(outbox.pages.values().map(|page| page.receipts.len()).sum::<usize>() <= 4 * model.len());
        }
    }

    #[test]
    fn the_receipts_for_a_dead_shard_do_not_keep_the_room_of_their_neighbours() {
        let (mut outbox, currency) = (Outbox::default(), "PNY".parse().unwrap());
        for number in 1..10 * RECENT {
            outbox.last = number;
            outbox.insert(Receipt {
                number,
                transfer: 1.into(),
                from: 1.into(),
                to: 2.into(),
                amount: Amount::MAX,
                currency,
            });
            if number % 16 > 0 {
                remove(&mut outbox, number);
            }
        }
        let room: usize = outbox.pages.values().map(|page| page.receipts.capacity()).sum();
        assert!(room <= outbox.len() + (RECENT + 2 * PAGE) as usize, "{room}");
    }
}
