#pragma once

// matio before 1.5.24 asks HDF5 for the path of each cell, and of all that lies in it. HDF5 searches the whole file for
// that of an object which was opened by reference, so the time grows with the square of the cells.

namespace tieline::grid {

/// Call before each file. This thread's matio then opens that file's cells by their paths, which HDF5 remembers.
void open_cells_by_path();

}  // namespace tieline::grid
