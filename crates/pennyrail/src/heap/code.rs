//! Has the kernel put the program's code in huge pages.
//!
//! A pass of the event loop runs a little of each of a thousand functions, which lie in more small pages than a processor remembers.
//! Looking those up took a ninth of its time. See journal/decisions/cpu-of-a-call.md.
//!
//! The pages are the file's own, so all the processes of a machine share them. It takes Linux 6.1, with huge pages for read-only
//! files. Anywhere else the request fails, and the program is only slower.

use std::{ffi::c_int, ops::Range};

use super::HUGE_PAGE_BYTES;

/// The binding names it only for some C libraries.
const MADV_COLLAPSE: c_int = 25;

/// The addresses of the huge pages that the program's code and constants would fill. Only a release build is aligned for them.
pub fn huge_pages() -> Vec<usize> {
    let maps = if cfg!(debug_assertions) { None } else { std::fs::read_to_string("/proc/self/maps").ok() };
    read_only_pages(&maps.unwrap_or_default(), (huge_pages as *const ()).addr())
}

/// Huge pages must be allowed meanwhile. The first process to ask copies the page, and threads that run its code wait a millisecond for that.
pub fn collapse(page: usize) {
    // SAFETY: this advice changes no byte, and fails if the pages are not mapped.
    unsafe { libc::madvise(std::ptr::without_provenance_mut(page), HUGE_PAGE_BYTES, MADV_COLLAPSE) };
}

/// The whole huge pages in the read-only mappings of the file that has this address.
fn read_only_pages(maps: &str, address: usize) -> Vec<usize> {
    let mappings = Vec::from_iter(maps.lines().filter_map(Mapping::parse));
    let file = mappings.iter().find(|it| it.addresses.contains(&address)).map(|it| it.file);
    let read_only = mappings.iter().filter(|it| Some(it.file) == file && !it.is_writable);
    let whole = |it: &Mapping| it.addresses.start.div_ceil(HUGE_PAGE_BYTES)..it.addresses.end / HUGE_PAGE_BYTES;
    read_only.flat_map(whole).map(|number| number * HUGE_PAGE_BYTES).collect()
}

/// A line of `/proc/self/maps`.
struct Mapping<'a> {
    addresses: Range<usize>,
    is_writable: bool,
    /// Its device and inode.
    file: (&'a str, &'a str),
}

impl Mapping<'_> {
    fn parse(line: &str) -> Option<Mapping<'_>> {
        let [addresses, permissions, _, device, inode, ..] = Vec::from_iter(line.split(' '))[..] else { return None };
        let (start, end) = addresses.split_once('-')?;
        let addresses = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        Some(Mapping { addresses, is_writable: permissions.contains('w'), file: (device, inode) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_pages_of_the_programs_own_code_and_constants_are_chosen() {
        let maps = "\
00200000-00500000 r--p 00000000 fe:00 77   /bin/penny rail
00700000-00d00000 r-xp 00300000 fe:00 77   /bin/penny rail
00e00000-01400000 rw-p 00900000 fe:00 77   /bin/penny rail
02000000-04000000 ---p 00000000 00:00 0
05000000-05800000 r-xp 00000000 fe:00 78   /lib/libc.so.6
";
        assert_eq!(read_only_pages(maps, 0x70_1234), [0x20_0000, 0x80_0000, 0xa0_0000]);
        assert!(read_only_pages(maps, 0).is_empty());
    }
}
