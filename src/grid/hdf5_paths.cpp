#include "grid/hdf5_paths.hpp"

#include <dlfcn.h>
#include <hdf5.h>
#include <matio.h>

#include "base/check.hpp"

namespace tieline::grid {
namespace {

thread_local bool skips_paths = false;

}  // namespace

void skip_paths_of_cells() {
  skips_paths = true;
}

}  // namespace tieline::grid

#if MATIO_VERSION < 1524
namespace {

thread_local hid_t last_reached_by_reference = H5I_INVALID_HID;

template <typename Function>
Function* in_hdf5(const char* name) {
  void* const found = ::dlsym(RTLD_NEXT, name);
  tieline::check(found != nullptr, "matio has loaded HDF5");
  return reinterpret_cast<Function*>(found);
}

}  // namespace

// The dynamic linker gives matio these two in place of HDF5's own.

hid_t H5Rdereference2(hid_t obj_id, hid_t oapl_id, H5R_type_t ref_type, const void* ref) {
  static const auto dereference = in_hdf5<decltype(H5Rdereference2)>("H5Rdereference2");
  last_reached_by_reference = dereference(obj_id, oapl_id, ref_type, ref);
  return last_reached_by_reference;
}

ssize_t H5Iget_name(hid_t id, char* name, size_t size) {
  static const auto path_of = in_hdf5<decltype(H5Iget_name)>("H5Iget_name");
  static const auto type_of = in_hdf5<decltype(H5Iget_type)>("H5Iget_type");
  // matio does use the path of a group, and that of a dataset which it has opened by name.
  const bool is_skipped = tieline::grid::skips_paths && id == last_reached_by_reference && type_of(id) == H5I_DATASET;
  return is_skipped ? 0 : path_of(id, name, size);
}
#endif
