#pragma once

namespace tieline::store {

/// The name of an SQLite file system under which a page that reads back otherwise than this process last read or wrote
/// it is corrupt. A damaged count or pointer in a page hides rows, and no row's own checksum shows that.
///
/// A file is checked from when its only writer opens it with `checks_pages` in the URI, until the last connection of
/// this process has closed it. That takes 4 bytes of memory for each page.
const char* checked_file_system();
constexpr const char* checks_pages = "checks_pages";

}  // namespace tieline::store
