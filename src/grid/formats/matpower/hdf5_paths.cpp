#include "grid/formats/matpower/hdf5_paths.hpp"

#include <dlfcn.h>
#include <hdf5.h>
#include <matio.h>

#include <cstdint>
#include <optional>
#include <string>
#include <unordered_map>

#include "base/check.hpp"

namespace tieline::grid {
namespace {

/// By the address in the file, which is all that a reference holds.
using Paths = std::unordered_map<std::uint64_t, std::string>;

thread_local std::optional<Paths> paths_of_cells;

}  // namespace

void open_cells_by_path() {
  paths_of_cells.reset();
}

}  // namespace tieline::grid

#if MATIO_VERSION < 1524 && !H5_VERSION_GE(1, 12, 0)
namespace tieline::grid {
namespace {

constexpr const char* group_of_cells = "/#refs#";

template <typename Function>
Function* in_hdf5(const char* name) {
  void* const found = ::dlsym(RTLD_NEXT, name);
  check(found != nullptr, "matio has loaded HDF5");
  return reinterpret_cast<Function*>(found);
}

Paths list_cells(hid_t in_file) {
  const auto note = [](hid_t /*group*/, const char* name, const H5L_info_t* link, void* paths) -> herr_t {
    if (link->type == H5L_TYPE_HARD) {
      static_cast<Paths*>(paths)->emplace(link->u.address, std::string(group_of_cells) + "/" + name);
    }
    return 0;
  };
  Paths paths;
  if (in_hdf5<decltype(H5Lexists)>("H5Lexists")(in_file, group_of_cells, H5P_DEFAULT) > 0) {
    in_hdf5<decltype(H5Literate_by_name)>("H5Literate_by_name")(in_file, group_of_cells, H5_INDEX_NAME, H5_ITER_NATIVE,
                                                                nullptr, note, &paths, H5P_DEFAULT);
  }
  return paths;
}

hid_t open_referenced(hid_t in_file, hid_t access, H5R_type_t type, const void* reference) {
  static const auto open_by_path = in_hdf5<decltype(H5Oopen)>("H5Oopen");
  static const auto open_by_reference = in_hdf5<decltype(H5Rdereference2)>("H5Rdereference2");
  if (type == H5R_OBJECT) {
    if (!paths_of_cells) {
      paths_of_cells = list_cells(in_file);
    }
    const auto cell = paths_of_cells->find(*static_cast<const hobj_ref_t*>(reference));
    if (cell != paths_of_cells->end()) {
      return open_by_path(in_file, cell->second.c_str(), H5P_DEFAULT);
    }
  }
  return open_by_reference(in_file, access, type, reference);
}

}  // namespace
}  // namespace tieline::grid

/// The dynamic linker gives matio this in place of HDF5's own.
hid_t H5Rdereference2(hid_t obj_id, hid_t oapl_id, H5R_type_t ref_type, const void* ref) {
  return tieline::grid::open_referenced(obj_id, oapl_id, ref_type, ref);
}
#endif
