#pragma once

// matio before 1.5.24 asks HDF5 for the path of each cell that it reaches by reference. HDF5 searches the whole file
// for it, so the time grows with the square of the cells. matio does not use these paths, and allows for having none.

namespace tieline::grid {

/// From now on, this thread's matio is told that such a cell has no path.
void skip_paths_of_cells();

}  // namespace tieline::grid
