#include "cli/disk_content.h"

#include <blkid.h>
#include <fmt/ranges.h>
#include <sys/mman.h>
#include <unistd.h>

#include "engine/checkpoint/disk_handle.h"
#include "engine/controller/offline.h"
#include "io/file_descriptor.h"

namespace ecvol {
namespace {

// libblkid looks for signatures within this distance of the start or the end.
constexpr uint64_t kProbedAreaSize = 5 * kMiB;

// libblkid needs a descriptor, which an nbd:// disk does not have. The copy is sparse and has the disk's size.
Task<Result<FileDescriptor>> copy_probed_areas(DiskHandle& disk) {
  const uint64_t size = disk.get_size() / kBlockSize * kBlockSize;
  FileDescriptor copy(memfd_create("disk", MFD_CLOEXEC));
  if (!copy || ftruncate(copy.get(), disk.get_size()) != 0)
    co_return make_system_error(ErrorCode::kResourceExhausted, errno, "cannot create a memory file");
  const AlignedBuffer area(std::min(kProbedAreaSize, size));
  for (const uint64_t offset : {uint64_t{0}, size - area.size()}) {
    ECVOL_CO_RETURN_IF_ERROR(co_await disk.read_bytes(offset, area.get_bytes()));
    if (pwrite(copy.get(), area.data(), area.size(), offset) != std::ssize(area))
      co_return make_system_error(ErrorCode::kResourceExhausted, errno, "cannot write a memory file");
  }
  co_return copy;
}

// Every file system, volume manager, RAID member and partition table.
std::vector<std::string> list_signatures(int descriptor) {
  const std::unique_ptr<blkid_struct_probe, decltype(&blkid_free_probe)> probe(blkid_new_probe(), blkid_free_probe);
  if (probe == nullptr || blkid_probe_set_device(probe.get(), descriptor, 0, 0) != 0) return {};
  blkid_probe_enable_partitions(probe.get(), 1);
  const auto get_value = [&](const char* key) -> std::string {
    const char* value = nullptr;
    return blkid_probe_lookup_value(probe.get(), key, &value, nullptr) == 0 ? value : "";
  };
  std::vector<std::string> signatures;
  while (blkid_do_probe(probe.get()) == 0) {
    std::string& signature = signatures.emplace_back(get_value("TYPE"));
    if (signature.empty()) signature = fmt::format("a {} partition table", get_value("PTTYPE"));
    std::vector<std::string> fields;
    for (const char* key : {"LABEL", "UUID", "PTUUID"}) {
      if (!get_value(key).empty()) fields.push_back(fmt::format("{}={}", key, get_value(key)));
    }
    if (!fields.empty()) signature += fmt::format(" ({})", fmt::join(fields, " "));
  }
  return signatures;
}

}  // namespace

Task<Result<std::string>> describe_disk_content(DiskConnector& connector, std::string address) {
  Result<DiskHandle> disk = co_await DiskHandle::open_read_only(connector, std::move(address), kOfflineConnectTimeout);
  ECVOL_CO_RETURN_IF_ERROR(disk.status());
  const Result<FileDescriptor> copy = co_await copy_probed_areas(*disk);
  ECVOL_CO_RETURN_IF_ERROR(copy.status());
  if (const std::vector<std::string> signatures = list_signatures(copy->get()); !signatures.empty())
    co_return fmt::format("it holds {}", fmt::join(signatures, " and "));
  const Status blank_status = co_await disk->check_blank({});
  if (absl::IsFailedPrecondition(blank_status)) co_return "it holds data of an unknown type";
  ECVOL_CO_RETURN_IF_ERROR(blank_status);
  co_return "it is blank: its first and last MiB are zeros";
}

}  // namespace ecvol
