// Locates the wrong blocks of a row from its syndrome, without decoding each choice of k blocks.
#pragma once

#include "engine/format/erasure_code.h"

namespace ecvol {

// Each codeword that agrees with more than k of the stored blocks at `sources` and `checks`, as the positions at which
// it differs from them. `decoded` has the blocks at `checks` as the k `sources` decode them.
std::vector<BitMask> list_error_patterns(const ErasureCode& code, const CodewordBuffers& stored, BitMask sources,
                                         BitMask checks, const CodewordBuffers& decoded);

}  // namespace ecvol
